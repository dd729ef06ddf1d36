/**
 * Where the files of a load come from: paths, folders, zip archives, standard input and S3. Every
 * file that is found can be read several times, and nothing here knows what its rows mean.
 */
package org.geoquilt.client.source;
