package org.geoquilt.session;

import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.activity.Backend;
import org.geoquilt.session.activity.SignalFunctions;
import org.geoquilt.session.query.Cursors;
import org.geoquilt.session.state.Cancellation;
import org.geoquilt.session.state.GatewayServices;
import org.geoquilt.session.state.SessionMemory;
import org.geoquilt.session.state.SessionSequences;
import org.geoquilt.session.state.Settings;
import org.geoquilt.session.state.TemporaryTables;

/** The parts of a session that its statements read and change. The session closes them. */
record SessionState(
    GatewayServices services,
    AccessControl access,
    SessionListener client,
    Settings settings,
    Cancellation cancellation,
    SessionMemory memory,
    Cursors cursors,
    TemporaryTables temporaryTables,
    TransactionControl control,
    Backend backend,
    SignalFunctions signals,
    SessionSequences sequences) {}
